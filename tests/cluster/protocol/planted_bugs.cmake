# Each planted bug is the simulator linked with one altered copy of a protocol source. Its test passes only if
# the simulator reports the expected violation.

# Sets `copy` to the altered source, or to nothing if the text is not there.
function(alter_source name file original altered)
  set(source ${PROJECT_SOURCE_DIR}/src/cluster/protocol/${file})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} text)
  string(FIND "${text}" "${original}" found)
  set(copy "" PARENT_SCOPE)
  if(found EQUAL -1)
    return()
  endif()
  string(REPLACE "${original}" "${altered}" text "${text}")
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/planted/${name}.cpp)
  file(CONFIGURE OUTPUT ${copy} CONTENT "${text}" @ONLY)
  set(copy ${copy} PARENT_SCOPE)
endfunction()

# Adds the test of a program that has the altered source. `program` is what else it is made of.
function(plant name file original altered program expected)
  alter_source(${name} ${file} "${original}" "${altered}")
  if(NOT copy)
    add_test(NAME ProtocolPlantedBug.${name} COMMAND ${CMAKE_COMMAND} -E echo "its text no longer matches ${file}")
    set_tests_properties(ProtocolPlantedBug.${name} PROPERTIES LABELS release-only WILL_FAIL ON)
    return()
  endif()

  set(target planted_${name})
  add_executable(${target} ${copy})
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
  target_compile_options(${target} PRIVATE -O1 -w)
  target_link_libraries(${target} PRIVATE ${program})
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/planted
                                             EXPORT_COMPILE_COMMANDS OFF)
  add_test(NAME ProtocolPlantedBug.${name} COMMAND ${target} ${ARGN})
  set_tests_properties(ProtocolPlantedBug.${name} PROPERTIES LABELS release-only TIMEOUT 600
                       PASS_REGULAR_EXPRESSION "${expected}")
endfunction()

function(plant_bug name file original altered violation)
  plant(${name} ${file} "${original}" "${altered}" protocol_sim_main "violation: (${violation})" ${ARGN})
endfunction()

# Where two guards keep one promise, the simulator sees nothing until both are gone. So each is also removed
# alone, and one test of protocol_test must then fail.
function(remove_guard name file original altered test)
  plant(${name} ${file} "${original}" "${altered}" "protocol_sim;protocol_fuzz_targets;GTest::gmock;GTest::gtest_main"
        "FAILED  . ${test}" --gtest_filter=${test})
  if(TARGET planted_${name})
    target_sources(planted_${name} PRIVATE $<TARGET_OBJECTS:protocol_test>)
  endif()
endfunction()

set(chaos chaos --hosts 6 --seeds 300)
set(drills drills --hosts 14 --fanout 2 --batch-interval-us 20000 --seeds 5)

plant_bug(skips_silent_host coordinator/root.cpp
  "complete_through(ledger, std::move(claims), complete_)" "std::max(complete_, children.claim().passed)"
  "freed early" ${chaos})
plant_bug(raises_past_a_host_that_went_back coordinator/feature_gate.cpp
  "answer->second != std::pair(member.identity.incarnation, member.identity.session)" "false"
  "the feature level rose past a host" upgrade --hosts 6 --seeds 300)
plant_bug(raises_in_the_batch_of_a_join coordinator/feature_gate.cpp "awaits_answers || " ""
  "the feature level rose past a host" upgrade --hosts 6 --seeds 1000)
plant_bug(claims_before_grace_period host/host.cpp "std::max(feed_.passed()," "std::max(feed_.applied().position,"
  "freed early" ${chaos})
plant_bug(takes_itself_for_the_only_member host/host.cpp "if (is_only_member()) note_complete" "note_complete"
  "freed early" ${chaos})
plant_bug(relay_passes_maximum wire/messages.cpp "other.passed < passed" "other.passed > passed"
  "freed early" ${chaos})
# Nobody waits for those readers, so either a free or a healthy position passes them first.
plant_bug(reads_before_own_join host/host.cpp "feed_.applied().position >= self->session_at" "true"
  "freed early|a healthy position left out a host that is not named" ${chaos})
plant_bug(frees_under_readers_before_own_join host/host.cpp "feed_.applied().position >= self->session_at" "true"
  "freed early" ${chaos} --seed 2)
plant_bug(frees_ahead_of_the_log host/replica_feed.cpp "freed_ = batch->freed_through;" "freed_ = applied_.position;"
  "freed early" ${chaos})
plant_bug(accepts_repeats flow/intake.cpp "origin.expected = member->accepted.next();"
  "origin.expected = origin.runs.begin()->first;"
  "a record was committed twice|a client's records were committed out of order" ${chaos})
plant_bug(forgets_resent_records flow/outbox.cpp "if (record.client == 0 || !record.resent) return" "if (true) return"
  "a record was committed twice|a committed record was refused" ${chaos})
plant_bug(resends_past_a_predecessor flow/outbox.cpp "inherited || !remembered" "!remembered"
  "a record was committed twice|a refused record was committed" ${chaos})
# The root bars most of a predecessor's records as well, which would hide that bug.
alter_source(hears_a_predecessor flow/intake.cpp "|| is_superseded(incarnation)" "")
if(TARGET planted_resends_past_a_predecessor AND copy)
  target_sources(planted_resends_past_a_predecessor PRIVATE ${copy})
endif()
plant_bug(sends_before_commit coordinator/pipeline.cpp "is_closed_ = !fits"
  "for (auto& c : root_.children.all()) root_.driver.send(c.address, batch->frame); is_closed_ = !fits"
  "a replica was given a batch that is not in the log" ${chaos})
plant_bug(ignores_cap flow/intake.cpp "held + wanted > limit" "false"
  "retired bytes went over the cap" ${chaos})
plant_bug(trims_past_a_member coordinator/trimmer.cpp "is_passed(point) &&" ""
  "the log was trimmed past a member" ${chaos})
plant_bug(trims_behind_one_copy coordinator/trimmer.cpp "root_.copies_needed()" "1"
  "the log was trimmed before two" ${chaos})
plant_bug(switches_before_the_flushes coordinator/load_watch.cpp "root_.copies_needed()" "1U"
  "a file was switched to before two" ${chaos})
plant_bug(waits_for_a_dead_loader coordinator/load_watch.cpp "now - wanted_at_ > 2 * patience" "false"
  "stuck: a load never ended" ${chaos})
plant_bug(stages_a_late_repeat log/ledger.cpp "stage.loads_before == files_.loads_ended()" "true"
  "a load was staged after it had ended" ${chaos})
plant_bug(announces_what_is_committed flow/writers.cpp "std::exchange(complete_, complete)" "std::exchange(complete_, root_.ledger.point())"
  "freed early" ${chaos})
plant_bug(hides_second_run log/ledger.cpp "handler.maybe_ran = true" "handler.maybe_ran = false"
  "a handler ran again without warning" ${chaos})
plant_bug(keeps_every_client log/client_table.cpp "++spans_ > kMaxSpans" "++spans_ > 100 * kMaxSpans"
  "aged|stuck" age --hosts 6 --clients 100000)
plant_bug(waits_longer_in_each_epoch coordinator/coordinator.cpp "quiet_since_ = std::min(quiet_since_, now - patience());"
  "quiet_since_ = now - patience() + Duration(1000 * head.epoch.value);"
  "aged: a takeover" age --hosts 6 --clients 250000)
plant_bug(never_reparents host/parent_finder.cpp "attach.link = link_;"
  "attach.link = link_; if (seated_ && rank(peer) != 0) return;"
  "a healthy host|late|updates stopped" ${drills})
plant_bug(names_late coordinator/member_watch.cpp "missing.since + config_.name_after" "missing.since + 2 * config_.name_after"
  "late: a victim was not named" ${drills})
plant_bug(trusts_any_cache host/host.cpp "if (in_step()) feed_.judge_cache" "feed_.judge_cache"
  "a replica differs from the log" ${chaos})
plant_bug(counts_a_laggard_as_in_force coordinator/root.cpp "if (lag_.healthy() > complete_) writers_"
  "complete_ = lag_.current(); if (false) writers_" "freed early" ${chaos})
plant_bug(reclaims_by_host_unasked coordinator/root.cpp "config.reclaims_by_host ? lag_.current()" "true ? lag_.current()"
  "freed early: the operator did not allow it" ${chaos})
plant_bug(reclaims_under_a_local_reader host/replica_feed.cpp "has_readers_ ? passed_ : in_hand()" "in_hand()"
  "freed early: under this host's own readers" ${chaos})
plant_bug(ignores_a_hosts_own_cap host/replica_feed.cpp "unpassed_bytes_ + next.retired <= config_.retired_limit" "true"
  "a host's retired bytes went over the cap" ${chaos})
plant_bug(takes_any_checkpoint host/replica_feed.cpp "fetch_checkpoint(taken_.position)" "fetch_checkpoint({})"
  "a table went back" ${chaos})
plant_bug(excuses_an_unnamed_host coordinator/lag_watch.cpp "complete_through(ledger, std::move(claims), current_)"
  "std::max(current_, claim().passed)" "a healthy position left out" ${chaos})
plant_bug(trusts_a_plain_read log/log_store.cpp "if (asked.is_linearizable) confirmed_at_" "confirmed_at_"
  "a root was confirmed after" ${chaos})

remove_guard(logs_a_single_checkpoint coordinator/trimmer.cpp "copies, root_.copies_needed()" "copies, 1"
  ProtocolTrimming.ACheckpointThatOneCoordinatorHasIsNotLogged)
remove_guard(trims_to_a_lost_checkpoint coordinator/trimmer.cpp "covers), root_.copies_needed()" "covers), 1"
  ProtocolTrimming.ALoggedCheckpointIsNotTrimmedToOnceItsOtherCopiesAreLost)
remove_guard(switches_after_one_flush coordinator/load_watch.cpp "copies >= root_.copies_needed()" "copies >= 1"
  ProtocolSwitch.WaitsForASecondFlushOfAFileThatEveryCoordinatorHasBuilt)
remove_guard(switches_after_one_build coordinator/load_watch.cpp "built >= root_.copies_needed()" "built >= 1"
  ProtocolLoad.WaitsForASecondCoordinatorsBuildAndIsAbortedByItsShortage)
remove_guard(takes_any_copy_for_the_loader coordinator/load_watch.cpp "!readiness.second_hand" "true"
  ProtocolLoad.ACopyBetweenCoordinatorsExcusesNoSilentOrigin)
remove_guard(switches_on_an_old_report coordinator/load_watch.cpp "confirmed_ >= root_.ledger.last_record()" "true"
  ProtocolLoad.IsNotSwitchedToAfterRecordsThatFollowedItsLoadersDeath)
remove_guard(switches_when_the_hold_begins coordinator/load_watch.cpp "confirmed_ = readiness.confirmed"
  "confirmed_ = hold_.holds_runs() ? root_.ledger.last_record() : readiness.confirmed"
  ProtocolLoad.NeverFollowsARecordThatItsSlowlyDyingLoaderDidNotOutlive)
remove_guard(waits_for_a_lagging_origin coordinator/load_watch.cpp "obstacle == nullptr || due() != nullptr" "obstacle == nullptr || true"
  ProtocolLoad.IsAbortedIfItsOriginStaysBehindTheLog)
remove_guard(resends_what_it_inherited flow/outbox.cpp "inherited || !remembered" "!remembered"
  ProtocolResend.ANamesakeCastsDoubtOnlyOnWhatWasSentBeforeThisIncarnationJoined)
remove_guard(takes_a_predecessors_records flow/intake.cpp "|| is_superseded(incarnation)" ""
  ProtocolNamesakes.TheEarlierOnesLateRecordNeverFollowsTheLaterOnes)

# Where the root runs bears only on time, so each of those rules has a scenario.
remove_guard(takes_a_reset_for_death coordinator/vacancy_watch.cpp "++failures_ == 1" "false"
  ProtocolHandOver.OneBrokenConnectionToEachStandbyDoesNotUnseatTheRoot)
remove_guard(believes_one_standby coordinator/vacancy_watch.cpp "witnesses >= config_.coordinators.majority()" "true"
  ProtocolHandOver.AStandbyThatAloneIsRefusedDoesNotUnseatTheRoot)
remove_guard(waits_for_a_dead_standby coordinator/vacancy_watch.cpp " && !has_gone(each)" " && (!has_gone(each) || true)"
  ProtocolHandOverOfFive.AStandbyThatIsKilledWithTheRootGetsNoTurn)
remove_guard(heeds_a_resigned_root coordinator/vacancy_watch.cpp "resigned_ = true;" ""
  ProtocolHandOver.TheLateWordsOfARootThatHasResignedDoNotPutOffItsSuccessor)
remove_guard(heeds_a_resigned_roots_write coordinator/coordinator.cpp "vacancy_.vacant() && head.epoch <= leader_epoch_" "false"
  ProtocolHandOver.TheLateWriteOfARootThatHasResignedDoesNotPutOffItsSuccessor)
remove_guard(stands_only_once coordinator/vacancy_watch.cpp ": Summons::kIfLeaderless" ": Summons::kByTransfer"
  ProtocolHandOver.TheSecondStandbyStandsIfTheFirstLosesTheStoresElection)
remove_guard(hands_over_to_anyone coordinator/placement.cpp "answer_of(standby).can_succeed &&" ""
  ProtocolHandOver.AStandbyWhoseStoreDoesNotServeIsPassedOver)
remove_guard(hands_over_to_a_slow_disk coordinator/placement.cpp "!is_slow(answer_of(each).flushes)" "true"
  ProtocolHandOver.ASlowStandbyIsTheLastChoice)
remove_guard(moves_for_one_quick_disk coordinator/placement.cpp "quick.size() + (is_far_quicker(own) ? 1 : 0) >= config_.coordinators.majority()" "!quick.empty()"
  ProtocolHandOver.TheRootStaysUnlessAMajorityOfDisksIsFarQuicker)
remove_guard(moves_for_a_small_gain coordinator/placement.cpp "other->most * kFarQuicker" "other->most"
  ProtocolHandOver.TheRootStaysUnlessAMajorityOfDisksIsFarQuicker)
remove_guard(falls_silent_on_a_slow_disk coordinator/coordinator.cpp "!confirmed && !is_slow(state.flushes)" "!confirmed"
  ProtocolHandOver.ARootHandsOverThoughItsSlowDiskKeepsTheStoreFromAnsweringIt)
remove_guard(bears_a_slow_leader coordinator/coordinator.cpp "wanted = Summons::kByElection;" ""
  ProtocolHandOver.ALeaderOfTheStoreWhoseDiskIsSlowIsReplacedAndReported)
remove_guard(summons_without_rest coordinator/placement.cpp "2 * wait_" "wait_"
  ProtocolHandOver.TheRootSummonsTheStoresLeaderLessAndLessOften)
remove_guard(stops_before_handing_over coordinator/coordinator.cpp "retiring_ && !handing_over_ && !awaited_" "retiring_ && !handing_over_"
  ProtocolHandOver.CleanRestartsNeedNoTimeout)
