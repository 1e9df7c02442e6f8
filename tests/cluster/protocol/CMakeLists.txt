add_library(protocol_fuzz_targets STATIC fuzz_targets.cpp fuzzer.cpp)
gracetree_configure(protocol_fuzz_targets)
target_include_directories(protocol_fuzz_targets PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(protocol_fuzz_targets PUBLIC gracetree_protocol)

gracetree_add_test(protocol_test SOURCES campaign_test.cpp catch_up_test.cpp codec_test.cpp ledger_test.cpp
                                         load_test.cpp pacing_test.cpp root_test.cpp scenario_test.cpp takeover_test.cpp
                                         away_test.cpp guards_test.cpp roster_test.cpp later_release_test.cpp
                                         feature_level_test.cpp
                                         large_batch_test.cpp return_test.cpp limits_test.cpp slow_store_test.cpp
                                         detour_test.cpp starvation_test.cpp straggler_test.cpp
                                         hand_over_test.cpp pipeline_test.cpp routes_test.cpp spare_gateway_test.cpp
                   LIBRARIES protocol_sim protocol_fuzz_targets LABELS no-tsan)
gracetree_add_test(protocol_scale_test SOURCES overload_test.cpp scale_test.cpp LIBRARIES protocol_sim LABELS release-only)
gracetree_add_test(protocol_distance_test SOURCES distance_test.cpp LIBRARIES protocol_sim LABELS no-tsan)

gracetree_add_test(protocol_flow_test SOURCES client_window_test.cpp load_turns_test.cpp queue_deadline_test.cpp
                   LIBRARIES protocol_sim LABELS no-tsan)

include(planted_bugs.cmake)
include(planted_pipeline.cmake)
include(planted_stragglers.cmake)
