find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)

gracetree_add_test(cluster_etcd_in_place_test SOURCES ancestry_test.cpp database_file_test.cpp
                   election_test.cpp in_place_test.cpp restart_test.cpp
                   LIBRARIES gracetree_cluster spdlog::spdlog OpenSSL::SSL PROCESSORS 2)

# The simulator of etcd's restart, and copies of it with a bug planted in the decisions. Such a test passes only if
# the simulator reports the expected violation.
set(decisions ${PROJECT_SOURCE_DIR}/src/cluster/store/etcd/restart.cpp)
add_library(restart_sim_main OBJECT restart_sim.cpp ${PROJECT_SOURCE_DIR}/src/cluster/store/etcd/ancestry.cpp)
gracetree_configure(restart_sim_main)
target_include_directories(restart_sim_main PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(restart_sim_main PUBLIC spdlog::spdlog)
add_executable(restart-sim ${decisions})
gracetree_configure(restart-sim)
target_link_libraries(restart-sim PRIVATE restart_sim_main)
set(seeds 300)
if(GRACETREE_SANITIZE)
  set(seeds 10)
endif()
add_test(NAME EtcdRestart.Simulated COMMAND restart-sim 1 ${seeds})
add_test(NAME EtcdRestart.ADiskThatHoldsItsOwnRemoval COMMAND restart-sim 1059888187 1)
set_tests_properties(EtcdRestart.Simulated EtcdRestart.ADiskThatHoldsItsOwnRemoval PROPERTIES LABELS unit)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${decisions})
# A fifth argument is the first seed.
function(plant_restart_bug name original altered violation)
  set(first_seed 1)
  if(ARGN)
    set(first_seed ${ARGN})
  endif()
  file(READ ${decisions} sound)
  string(REPLACE "${original}" "${altered}" text "${sound}")
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/planted/${name}.cpp)
  file(CONFIGURE OUTPUT ${copy} CONTENT "${text}" @ONLY)
  add_executable(planted_restart_${name} ${copy})
  target_include_directories(planted_restart_${name} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(planted_restart_${name} PRIVATE restart_sim_main)
  set_target_properties(planted_restart_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/planted)
  add_test(NAME EtcdRestartPlantedBug.${name} COMMAND planted_restart_${name} ${first_seed} 1000)
  set_tests_properties(EtcdRestartPlantedBug.${name} PROPERTIES LABELS release-only
                       PASS_REGULAR_EXPRESSION "violation: (${violation})")
endfunction()

set(lost "an acknowledged write was lost")
plant_restart_bug(trusts_any_seal "return witness && witness->vouches;" "return true;" ${lost})
plant_restart_bug(vouches_twice "kept = {question.reading, Token{random_()}, vouches};"
                  "kept = {question.reading, vouches ? kept.token : Token{random_()}, vouches};" ${lost})
plant_restart_bug(restarts_from_any_disk "chosen == self_" "self_ == 0" ${lost})
plant_restart_bug(overlooks_forks "state.ancestry = ancestry_;" "" ${lost})
plant_restart_bug(restarts_with_two "spells.size() == others().size();" 
                  "spells.size() == 2 ||
                     (spells.size() == 1 && disk_.end != LogEnd{} && !(seen.peers[others()[0]] && seen.peers[others()[1]]));
                   for (auto& disk : disks)
                     if (disk.phase != Phase::kWaiting) disk = {.agreed = disk_.agreed};" ${lost})
plant_restart_bug(has_no_generations "kStartAlone, .generation = state_.generation," "kStartAlone," ${lost})
plant_restart_bug(serves_alone " && voters_.any();" " && (voters_.any() || random_() % 2 == 0);"
                  "a write was acknowledged from one disk")
plant_restart_bug(never_vouches "answer.vouches = kept.vouches;" "" "stuck with two whole disks")
plant_restart_bug(never_makes_way "has_left || makes_way;" "has_left;" "stuck behind a learner")
plant_restart_bug(turns_stay_short "turns_ended_ += makes_way ? 1 : 0;" "" "stuck with slow learners" 2)
set(slow "stuck on slow links")
plant_restart_bug(patience_stays_short "joins_timed_out_ += seen.running ? 1 : 0;" "" ${slow})
plant_restart_bug(overlooks_the_copy "advanced_at_ = quorum_seen_ = seen.now;" "{}" ${slow})
plant_restart_bug(bears_no_silence "silent_learners_ += has_left && !state ? 1 : 0;" "" ${slow})
plant_restart_bug(vouched_for_a_whole_life "reading_ = random_();" "reading_vouched_for_.reset();" ${lost})

gracetree_add_test(cluster_etcd_test SOURCES etcd_test.cpp LIBRARIES cluster_rig PROCESSORS 2)
gracetree_add_test(cluster_archive_test SOURCES archive_room_test.cpp archive_test.cpp large_batch_test.cpp
                   LIBRARIES cluster_rig SQLite::SQLite3 PROCESSORS 4)
gracetree_add_test(cluster_lone_log_test SOURCES lone_log_test.cpp LIBRARIES gracetree_cluster gracetree_protocol)
