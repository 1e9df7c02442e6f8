gracetree_add_test(classifier_table_test SOURCES builder_test.cpp burst_test.cpp change_test.cpp forest_test.cpp plan_test.cpp number_index_test.cpp
  huge_pages_test.cpp totals_test.cpp upgrade_test.cpp wide_test.cpp
  LIBRARIES gracetree_classifier PROCESSORS 2)
# One thread, so ThreadSanitizer would only make it slow.
gracetree_add_test(classifier_age_test SOURCES age_test.cpp LIBRARIES gracetree_classifier LABELS no-tsan)
gracetree_add_test(classifier_rivals_test SOURCES rivals_test.cpp LIBRARIES gracetree_classifier
  LABELS no-tsan PROCESSORS 4)

add_executable(classifier_c_test c_api_test.c)
gracetree_configure(classifier_c_test)
target_link_libraries(classifier_c_test PRIVATE gracetree_classifier)
add_test(NAME ClassifierFromC COMMAND classifier_c_test)

gracetree_add_test(classifier_example_test SOURCES example_test.cpp LIBRARIES gracetree_classifier PROCESSORS 4)
target_compile_definitions(classifier_example_test PRIVATE FORWARD_PACKETS="$<TARGET_FILE:example_forward_packets>"
                                                           STREAM_CHANGES="$<TARGET_FILE:example_stream_changes>")
add_dependencies(classifier_example_test gracetree_cli example_forward_packets example_stream_changes)
