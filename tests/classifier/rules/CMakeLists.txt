find_package(fmt REQUIRED)

gracetree_add_test(rules_test
  SOURCES change_stream_test.cpp codec_test.cpp diff_test.cpp load_test.cpp replica_test.cpp room_test.cpp text_test.cpp
          capacity_test.cpp catch_up_test.cpp held_room_test.cpp if_unchanged_test.cpp notes_test.cpp price_test.cpp quota_test.cpp
          many_tables_test.cpp placement_test.cpp rollout_test.cpp tables_test.cpp words_test.cpp
  LIBRARIES gracetree_classifier fmt::fmt PROCESSORS 2)
gracetree_add_test(rules_crash_test SOURCES compact_test.cpp crash_test.cpp large_change_test.cpp odd_policy_test.cpp
  LIBRARIES gracetree_classifier fmt::fmt LABELS no-tsan PROCESSORS 2)
gracetree_add_test(rules_command_test SOURCES c_calls.c command_test.cpp mitigation_test.cpp rivals_test.cpp
  LIBRARIES gracetree_classifier fmt::fmt PROCESSORS 4)
add_dependencies(rules_command_test gracetree_cli)

add_executable(example_stream_changes ${PROJECT_SOURCE_DIR}/examples/stream_changes.cpp)
gracetree_configure(example_stream_changes)
target_link_libraries(example_stream_changes PRIVATE gracetree_classifier)

set(main_job ${CMAKE_CURRENT_SOURCE_DIR}/main_job.py --build ${PROJECT_BINARY_DIR})
add_test(NAME MainJob.GeneratedRules COMMAND ${main_job})
add_test(NAME MainJob.APublicRuleSetOnFourHosts COMMAND ${main_job} --hosts 4 --set ${PROJECT_SOURCE_DIR}/../shared/data/fw1_10k)
add_test(NAME MainJob.BesideTheCarelessOperator COMMAND ${main_job} --count 3000 --readers 2 --rate 2000 --careless 20)
set_tests_properties(MainJob.GeneratedRules MainJob.APublicRuleSetOnFourHosts MainJob.BesideTheCarelessOperator
                     PROPERTIES PROCESSORS 4 TIMEOUT 600 SKIP_RETURN_CODE 77)
set_tests_properties(MainJob.BesideTheCarelessOperator PROPERTIES LABELS release-only)

add_executable(fill_room fill_room.cpp)
gracetree_configure(fill_room)
target_link_libraries(fill_room PRIVATE gracetree_classifier)
add_test(NAME FillRoom.EveryAcceptedChangeIsApplied
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/fill_room.py ${PROJECT_BINARY_DIR}/gracetree $<TARGET_FILE:fill_room> 7 1 150)
add_test(NAME FillRoom.SoIsEveryEmergency
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/fill_room.py ${PROJECT_BINARY_DIR}/gracetree $<TARGET_FILE:fill_room> 1003 1 150)
set_tests_properties(FillRoom.EveryAcceptedChangeIsApplied FillRoom.SoIsEveryEmergency
                     PROPERTIES PROCESSORS 2 TIMEOUT 600 LABELS release-only)

# Its readers take every core.
add_test(NAME MainJob.UnpinnedReaders COMMAND ${main_job} --count 3000 --hosts 1 --readers 128 --unpinned)
set_tests_properties(MainJob.UnpinnedReaders PROPERTIES LABELS release-only RUN_SERIAL ON TIMEOUT 600)
