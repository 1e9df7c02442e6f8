gracetree_add_test(classifier_table_test SOURCES age_test.cpp builder_test.cpp change_test.cpp upgrade_test.cpp
  LIBRARIES gracetree_classifier PROCESSORS 2)
gracetree_add_test(classifier_rivals_test SOURCES rivals_test.cpp LIBRARIES gracetree_classifier
  LABELS no-tsan PROCESSORS 4)

add_executable(classifier_c_test c_api_test.c)
gracetree_configure(classifier_c_test)
target_link_libraries(classifier_c_test PRIVATE gracetree_classifier)
add_test(NAME ClassifierFromC COMMAND classifier_c_test)
