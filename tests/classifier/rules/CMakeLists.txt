gracetree_add_test(rules_test
  SOURCES codec_test.cpp load_test.cpp replica_test.cpp text_test.cpp
  LIBRARIES gracetree_classifier PROCESSORS 2)
gracetree_add_test(rules_crash_test SOURCES crash_test.cpp LIBRARIES gracetree_classifier LABELS no-tsan PROCESSORS 2)
gracetree_add_test(rules_command_test SOURCES c_calls.c command_test.cpp rivals_test.cpp LIBRARIES gracetree_classifier PROCESSORS 2)
add_dependencies(rules_command_test gracetree_cli)

add_executable(example_stream_changes ${PROJECT_SOURCE_DIR}/examples/stream_changes.cpp)
gracetree_configure(example_stream_changes)
target_link_libraries(example_stream_changes PRIVATE gracetree_classifier)

set(main_job ${CMAKE_CURRENT_SOURCE_DIR}/main_job.py $<TARGET_FILE:gracetree_cli> $<TARGET_FILE:example_forward_packets>)
add_test(NAME MainJob.GeneratedRules COMMAND ${main_job} --stream-example $<TARGET_FILE:example_stream_changes>)
add_test(NAME MainJob.APublicRuleSetOnFourHosts
         COMMAND ${main_job} --hosts 4 --set ${PROJECT_SOURCE_DIR}/../shared/data/fw1_10k)
set_tests_properties(MainJob.GeneratedRules MainJob.APublicRuleSetOnFourHosts
                     PROPERTIES PROCESSORS 4 TIMEOUT 300 SKIP_RETURN_CODE 77)
