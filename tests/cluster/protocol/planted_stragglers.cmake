# The planted bugs of backups, reports without stragglers and planned stops. planted_bugs.cmake has the functions.

set(setbacks setbacks --hosts 21 --fanout 3 --writers 1 --writers-near-root --batch-interval-us 8000 --rate 2000
             --writer-period-us 1000)
add_test(NAME ProtocolSetbacks.KeepTheirBoundsWithNoBugPlanted COMMAND gracetree-sim ${setbacks})
set_tests_properties(ProtocolSetbacks.KeepTheirBoundsWithNoBugPlanted PROPERTIES LABELS release-only)

plant_bug(leaves_out_a_straggler_unnamed coordinator/straggler_watch.cpp "Punctual{*point, std::move(left_out)}" "Punctual{*point}"
  "a healthy position left out" ${chaos})
plant_bug(frees_without_a_straggler coordinator/root.cpp "writers_.note_punctual(stragglers_.punctual());"
  "complete_ = std::max(complete_, stragglers_.answered());" "freed early" ${chaos})
plant_bug(reports_a_straggler_as_on_time host/straggler_report.cpp "list.back().merge(added);"
  "list.back().cover.merge(added.cover);" "a healthy position left out" ${chaos})
plant_bug(leaves_out_its_own_host host/host.cpp "punctual_.through.position, feed_.passed()," "punctual_.through.position,"
  "a healthy position left out" ${chaos})
plant_bug(never_turns_to_a_backup host/backups.cpp "finder_.prefer(relay);" ""
  "late: a healthy host waited" ${setbacks})
plant_bug(reports_only_with_its_stragglers host/straggler_report.cpp "if (least >= on_time) return" "return"
  "late: the healthy wait" ${setbacks})
plant_bug(stops_without_a_farewell host/host.cpp "finder_.send(Farewell{self_.incarnation, self_.session});" ""
  "late: the healthy wait" ${setbacks})

remove_guard(leaves_out_half coordinator/straggler_watch.cpp "2 * left_out.count_not_in({}) < ledger.members().size()" "true"
  ProtocolStragglers.OneOfTwoHostsIsNeverLeftOut)
remove_guard(leaves_out_the_last_of_a_slow_wave coordinator/straggler_watch.cpp "now + most_.age_of(half, now) / 2 + kLeastLead" "now"
  ProtocolStragglers.NobodyIsLeftOutOfAWaveThatIsSlowEverywhere)
remove_guard(hurries_a_host_that_moves coordinator/straggler_watch.cpp "clock.due(floor_moved_at_ + kMargin)" "true"
  ProtocolStragglers.AHostThatStillMovesGetsLongerThanOneThatStandsStill)
remove_guard(waits_anew_for_a_host_long_gone coordinator/straggler_watch.cpp "passed_but_for(long_gone(now), 0)" "passed_but_for(excused_, 0)"
  ProtocolStragglers.AreWaitedForWithEachChangeAtFirstAndNotOnceTheyAreLongOverdue)
remove_guard(takes_failures_for_the_usual_time coordinator/straggler_watch.cpp "all_.discard_wave();" ""
  ProtocolStragglers.OneFailureAfterAnotherDoesNotBecomeTheUsualTime)
remove_guard(beckons_nobody children.cpp "network_.send(member->identity.address, news);" ";"
  ProtocolBackups.ALoneRecordGoesRoundARelayThatDiesBeforeOrAfterPassingItOn)
remove_guard(trusts_an_idle_parent host/backups.cpp "runs_sent_at >= heard_at()" "false"
  ProtocolBackups.AnIdleClustersFirstRecordGoesUpRoundASilentRelay)
remove_guard(paces_by_a_silent_host children.cpp "child.has_claim() && !child.is_quiet" "child.has_claim()"
  ProtocolStragglers.ASilentHostDoesNotSetThePace)
remove_guard(hides_a_move_from_its_children host/links.cpp "if (heartbeat.rerouted)" "if (false)"
  ProtocolBackups.RecordsThatWereInASilentRelayAreSentAgainAtOnce)
remove_guard(stays_under_a_lagging_relay host/backups.cpp "parent_ == Parent::kLacksIt ||" ""
  ProtocolBackups.TheHostsBelowALaggingRelayMoveThoughItIsNeverSilent)
remove_guard(counts_one_stall_twice flow/queue_deadline.cpp "answer.stall > slowest_.took" "false"
  ProtocolTakeover.RefusesNothingThoughASlowAnswerCameJustBeforeTheRootFellSilent)
remove_guard(moves_in_a_burst host/backups.cpp " + 2 * applying_" ""
  ProtocolStarvation.HostsThatAreBusyThemselvesGiveTheirParentLonger)
remove_guard(asks_a_restarted_relay_all_at_once host/backups.cpp " + 4 * finder_.stagger()" ""
  ProtocolStarvation.ARestartedRelayIsNotAskedForNewsByAllItsMembersAtOnce)
remove_guard(hurries_the_backlog_of_a_takeover coordinator/straggler_watch.cpp "busy_.merge(claim->cover);" ";"
  ProtocolTakeover.GivesTheHostsLongerWhileTheyWorkOffTheBacklog)
remove_guard(takes_a_silent_host_for_busy coordinator/straggler_watch.cpp "claim->passed > inherited_" "true"
  ProtocolTakeover.GivesNoLongerToAHostThatFellSilentWithTheRoot)
set(top_pauses ProtocolSpareGateways.KeepEveryWaitNearASecondWhenTheTopQuarterOfEverySitePauses)
set(idle_pause ProtocolSpareGateways.TakeOverInAnIdleClusterAndStayUnderTheRootWhileTheyAreNeeded)
remove_guard(calls_no_spare_gateway host/backups.cpp "finder_.call(spare);" ";" ${top_pauses})
remove_guard(lets_the_spare_links_close host/spare_gateway.cpp "keep_links_open(clock);" ";" ${top_pauses})
remove_guard(follows_a_relay_that_has_just_resumed host/parent_finder.cpp "&& !stays() && welcome.head >= asked_after_" ""
  ProtocolSpareGateways.KeepTheirCallersWhenAGatewayResumesAndAnswersOldRequests)
remove_guard(misses_no_heartbeat host/backups.cpp ": missed_at());" ": heard_at() + config_.link_timeout);" ${idle_pause})
remove_guard(spare_gateway_leaves_its_callers host/spare_gateway.cpp "|| !adopted_.empty()" "" ${idle_pause})
remove_guard(ignores_the_routes log/ledger.cpp "seating_.follow(routes);" ""
  ProtocolSurvey.ThirtySitesTakeLittleLongerThanTheirDistancesAllow)
remove_guard(gives_no_credit_for_distance host/links.cpp "outbox_.note_round_trip(driver_.round_trip(from));" ""
  ProtocolLongWays.DoNotHoldTheRateDown)
