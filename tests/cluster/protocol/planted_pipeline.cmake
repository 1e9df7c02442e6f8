# The planted bugs of several commits in flight. planted_bugs.cmake has the functions.

set(distant ${chaos} --distant)

plant_bug(conditions_on_the_committed_head log/log_store.cpp "writes_.empty() ? head_bytes_ : writes_.back().head_bytes()"
  "head_bytes_" "the log was overwritten or has a gap" ${distant})
plant_bug(takes_one_commit_for_all coordinator/pipeline.cpp "const LogPoint& head = root_.store.head().point;"
  "const LogPoint& head = open_.empty() ? proposed_.point() : open_.back().batch->point;" "a replica was given a batch that is not in the log" ${distant})
plant_bug(admits_by_the_committed_ledger coordinator/root.cpp "intake_(config, pipeline_.proposed())" "intake_(config, ledger)"
  "retired bytes went over the cap|a record was committed twice" ${distant})
plant_bug(joins_only_the_last_batch log/log_store.cpp "return earlier.first == put.first;" "return earlier.first[0] == put.first[0];"
  "the log was overwritten or has a gap" ${distant})

remove_guard(follows_a_change_of_members coordinator/pipeline.cpp "std::ranges::all_of(batch.controls, is_routine)" "true"
  ProtocolPipeline.HostsComeAndGoMeanwhile)
remove_guard(switches_behind_a_record_in_flight coordinator/root.cpp "!has_news || load_.due() != nullptr" "!has_news"
  ProtocolPipeline.ASwitchFollowsTheRecordThatItsLoaderConfirmed)
remove_guard(waits_out_an_overtaken_write log/log_store.cpp "if (write.attempts.back() == reply.id) write.retry_at = kLongAgo;" ""
  ProtocolPipeline.AWriteThatOvertakesAnotherIsRepeatedWithNoTimeout)
remove_guard(repeats_each_write_alone log/log_store.cpp "join(joined, end->request, most_bytes(0))" "false"
  ProtocolPipeline.RepeatsDoNotOvertakeEachOther)
remove_guard(joins_the_overtaken_write log/log_store.cpp "end != overtaker && " ""
  ProtocolPipeline.RepeatsDoNotOvertakeEachOther)
remove_guard(overlaps_on_slow_disks coordinator/pipeline.cpp "root_.store.write_time() > explained ||" ""
  ProtocolPipeline.CommitsGoOneAtATimeWhereDisksTakeTheTime)
remove_guard(overlaps_apart_from_the_leader coordinator/coordinator.cpp "state.is_apart ? Duration(0) : " ""
  ProtocolPipeline.TheRootStillSummonsTheStoresLeader)

remove_guard(asks_a_stopped_leader_to_give_way coordinator/vacancy_watch.cpp " && !vacancy.store_stopped" ""
  ProtocolHandOver.ARootWhoseMemberOfTheStoreStopsNeedsNoTimeout)
remove_guard(hands_over_at_any_failure coordinator/coordinator.cpp " && driver_.store_state().has_stopped" ""
  ProtocolHandOver.ARootWhoseRequestsOnlyFailForAMomentStays)
