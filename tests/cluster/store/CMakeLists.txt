find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)

gracetree_add_test(cluster_etcd_in_place_test SOURCES ancestry_test.cpp database_file_test.cpp
                   election_test.cpp in_place_test.cpp restart_test.cpp
                   LIBRARIES gracetree_cluster spdlog::spdlog OpenSSL::SSL PROCESSORS 2)

# The simulator of etcd's restart, and copies of it with a bug planted in the decisions. Such a test passes only if
# the simulator reports the expected violation.
set(decisions restart.cpp restart_joining.cpp restart_waiting.cpp)
list(TRANSFORM decisions PREPEND ${PROJECT_SOURCE_DIR}/src/cluster/store/etcd/)
add_library(restart_sim_main OBJECT restart_sim.cpp ${PROJECT_SOURCE_DIR}/src/cluster/store/etcd/ancestry.cpp)
gracetree_configure(restart_sim_main)
target_include_directories(restart_sim_main PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(restart_sim_main PUBLIC spdlog::spdlog)
add_executable(restart-sim ${decisions})
gracetree_configure(restart-sim)
target_link_libraries(restart-sim PRIVATE restart_sim_main)
set(seeds 300)
set(fewer_seeds 100)
if(GRACETREE_SANITIZE)
  set(seeds 10)
  set(fewer_seeds 2)
endif()
add_test(NAME EtcdRestart.Simulated COMMAND restart-sim 1 ${seeds})
add_test(NAME EtcdRestart.SimulatedWithFive COMMAND restart-sim 1 ${fewer_seeds} five)
add_test(NAME EtcdRestart.SimulatedWithChangesOfVoters COMMAND restart-sim 1 ${fewer_seeds} resized)
add_test(NAME EtcdRestart.ALoneVoterThatWasLeftOutNeverServes COMMAND restart-sim 1 ${seeds} left-out)
add_test(NAME EtcdRestart.NorDoTwoOfFive COMMAND restart-sim 1 ${seeds} left-out-of-five)
add_test(NAME EtcdRestart.ABackupOfASealedDiskLosesNothing COMMAND restart-sim 1 ${fewer_seeds} sealed)
set_tests_properties(EtcdRestart.ALoneVoterThatWasLeftOutNeverServes EtcdRestart.NorDoTwoOfFive
                     EtcdRestart.ABackupOfASealedDiskLosesNothing PROPERTIES LABELS unit)
set_tests_properties(EtcdRestart.Simulated EtcdRestart.SimulatedWithFive
                     EtcdRestart.SimulatedWithChangesOfVoters
                     PROPERTIES LABELS unit)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${decisions})
# The bug is sought among the coordinators that `kind` names. A fifth argument is the first seed.
set(kind three)
function(plant_restart_bug name original altered violation)
  set(first_seed 1)
  if(ARGN)
    set(first_seed ${ARGN})
  endif()
  set(sound "")
  foreach(part ${decisions})
    file(READ ${part} text)
    string(APPEND sound "${text}")
  endforeach()
  string(REPLACE "${original}" "${altered}" text "${sound}")
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/planted/${name}.cpp)
  if(text STREQUAL sound)
    message(FATAL_ERROR "the planted bug ${name} changes nothing")
  endif()
  file(CONFIGURE OUTPUT ${copy} CONTENT "${text}" @ONLY)
  add_executable(planted_restart_${name} ${copy})
  target_include_directories(planted_restart_${name} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(planted_restart_${name} PRIVATE restart_sim_main)
  set_target_properties(planted_restart_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/planted)
  add_test(NAME EtcdRestartPlantedBug.${name} COMMAND planted_restart_${name} ${first_seed} 1000 ${kind})
  set_tests_properties(EtcdRestartPlantedBug.${name} PROPERTIES LABELS release-only
                       PASS_REGULAR_EXPRESSION "violation: (${violation})")
endfunction()

set(lost "an acknowledged write was lost")
plant_restart_bug(trusts_any_seal "return witness && witness->vouches;" "return true;" ${lost})
plant_restart_bug(vouches_twice "kept = {question.reading, Token{random_()}, vouches};"
                  "kept = {question.reading, vouches ? kept.token : Token{random_()}, vouches};" ${lost})
plant_restart_bug(restarts_from_any_disk "chosen == own_place" "chosen != kNone && own_place == 0" ${lost})
plant_restart_bug(overlooks_forks "disks.push_back(*state);" "disks.emplace_back(*state).ancestry.clear();"
                  "${lost}|a whole disk was set aside")
plant_restart_bug(restarts_with_two "count(seen.peers, takes_part) == others_.size();"
                  "count(seen.peers, takes_part) == 2 ||
                     (count(seen.peers, has_answered) == 1 && count(seen.peers, takes_part) == 1 && disk_.end != LogEnd{});"
                  ${lost})
plant_restart_bug(has_no_generations "kStartAlone, .generation = state_.generation," "kStartAlone," ${lost})
plant_restart_bug(serves_alone " && standing_ >= list_.least_voters();"
                  " && (standing_ >= list_.least_voters() || random_() % 2 == 0);"
                  "a write was acknowledged from too few disks")
plant_restart_bug(never_vouches "answer.vouches |= kept.vouches;" "" "stuck with two whole disks")
plant_restart_bug(never_makes_way "has_left || makes_way;" "has_left;" "stuck behind a learner")
plant_restart_bug(turns_stay_short "turns_ended_ += makes_way ? 1 : 0;" "" "stuck with slow learners" 2)
set(slow "stuck on slow links")
plant_restart_bug(patience_stays_short "joins_timed_out_ += seen.running ? 1 : 0;" "" ${slow})
plant_restart_bug(overlooks_the_copy "advanced_at_ = quorum_seen_ = seen.now;" "{}" ${slow})
plant_restart_bug(bears_no_silence "silent_learners_ += has_left && !state ? 1 : 0;" "" ${slow})
plant_restart_bug(vouched_for_a_whole_life "reading_ = random_();" "" ${lost})
plant_restart_bug(restarts_with_any_majority "(state->whole || !only_whole)" "(only_whole || true)" ${lost})
plant_restart_bug(never_restarts_on_a_word "disks.size() >= list_.majority() &&" "false &&"
                  "stuck though the operator vouches")
plant_restart_bug(forgets_its_tokens "inherited_[peer] = {.token = token};" "{}" "stuck with two whole disks")
set(kind left-out)
plant_restart_bug(joins_any_lone_voter "return agreed_through_ && std::max(*agreed_through_, state_.generation) <="
                  "return state_.generation <=" ${lost})
plant_restart_bug(hears_only_some "if (count(peers, has_read_its_disk) < others_.size()) return;" "" ${lost})
plant_restart_bug(passes_for_a_fork "is_on_word ? passed_over(" "false ? passed_over(" ${lost})
set(kind sealed)
plant_restart_bug(honours_an_expired_seal "clock < question.expires" "true" ${lost})
plant_restart_bug(word_outruns_the_seal "live_seal_->left > 0ms &&" "false &&" ${lost})
plant_restart_bug(forgets_a_taken_seal "seal = disk_.taken_seal;" "seal = disk_.seal;" ${lost})
plant_restart_bug(seal_makes_a_disk_whole "state_.whole |= disk_.is_marked;" "state_.whole = true;" ${lost})
plant_restart_bug(lease_stays_short "? kShortLease : kLongLease" "? kShortLease : kShortLease"
                  "stuck after a slow reboot")
set(kind five)
plant_restart_bug(leaves_too_few "former.learner || standing_ != list_.least_voters()" "true"
                  "a write was acknowledged from too few disks")
plant_restart_bug(keeps_no_seat "if (is_awaited ||" "if (true ||" "stuck (with|while) one|stuck though")

gracetree_add_test(cluster_etcd_test SOURCES bypass_test.cpp etcd_test.cpp write_link_test.cpp
                   LIBRARIES cluster_rig PROCESSORS 2)
gracetree_add_test(cluster_archive_test SOURCES archive_room_test.cpp archive_test.cpp large_batch_test.cpp
                   LIBRARIES cluster_rig SQLite::SQLite3 PROCESSORS 4)
gracetree_add_test(cluster_lone_log_test SOURCES lone_log_test.cpp LIBRARIES gracetree_cluster gracetree_protocol)
