# The planted bugs of backups, reports without stragglers and planned stops. planted_bugs.cmake has the functions.

set(setbacks setbacks --hosts 21 --fanout 3 --writers 1 --writers-near-root --batch-interval-us 8000 --rate 2000
             --writer-period-us 1000)
add_test(NAME ProtocolSetbacks.KeepTheirBoundsWithNoBugPlanted COMMAND gracetree-sim ${setbacks})
set_tests_properties(ProtocolSetbacks.KeepTheirBoundsWithNoBugPlanted PROPERTIES LABELS release-only)

plant_bug(leaves_out_a_straggler_unnamed coordinator/straggler_watch.cpp "Punctual{*point, std::move(left_out)}" "Punctual{*point}"
  "a healthy position left out" ${chaos})
plant_bug(frees_without_a_straggler coordinator/root.cpp "writers_.note_punctual(stragglers_.punctual());"
  "complete_ = std::max(complete_, stragglers_.answered());" "freed early" ${chaos})
plant_bug(reports_a_straggler_as_on_time host/straggler_report.cpp "report.ahead.back().merge(added);"
  "report.ahead.back().cover.merge(added.cover);" "a healthy position left out" ${chaos})
plant_bug(leaves_out_its_own_host host/host.cpp "punctual_.through.position, feed_.passed()," "punctual_.through.position,"
  "a healthy position left out" ${chaos})
plant_bug(never_turns_to_a_backup host/backups.cpp "finder_.prefer(tried_);" ""
  "late: a healthy host waited" ${setbacks})
plant_bug(reports_only_with_its_stragglers host/straggler_report.cpp "if (least >= overdue) return" "return"
  "late: the healthy wait" ${setbacks})
plant_bug(stops_without_a_farewell host/host.cpp "finder_.send(Farewell{self_.incarnation, self_.session});" ""
  "late: the healthy wait" ${setbacks})

remove_guard(leaves_out_half coordinator/straggler_watch.cpp "2 * count_not_in(left_out, {}) < members" "true"
  ProtocolStragglers.OneOfTwoHostsIsNeverLeftOut)
remove_guard(leaves_out_the_last_of_a_slow_wave coordinator/straggler_watch.cpp "answers_.overdue(kLeastLead, now)" "most_answered_"
  ProtocolStragglers.NobodyIsLeftOutOfAWaveThatIsSlowEverywhere)
remove_guard(sends_no_empty_batch coordinator/straggler_watch.cpp "wants_empty_batch_ = !claims.empty()" "wants_empty_batch_ = false"
  ProtocolBackups.ALoneRecordGoesRoundARelayThatDiesBeforeOrAfterPassingItOn)
remove_guard(paces_by_a_silent_host children.cpp "child.has_claim() && !child.is_quiet" "child.has_claim()"
  ProtocolStragglers.ASilentHostDoesNotSetThePace)
remove_guard(hides_a_move_from_its_children host/links.cpp "if (heartbeat.rerouted)" "if (false)"
  ProtocolBackups.RecordsThatWereInASilentRelayAreSentAgainAtOnce)
remove_guard(stays_under_a_lagging_relay host/backups.cpp "parent_ == Parent::kLacksIt ||" ""
  ProtocolBackups.TheHostsBelowALaggingRelayMoveThoughItIsNeverSilent)
