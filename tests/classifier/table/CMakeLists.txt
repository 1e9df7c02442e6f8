gracetree_add_test(classifier_table_test SOURCES age_test.cpp builder_test.cpp change_test.cpp upgrade_test.cpp
  LIBRARIES gracetree_classifier PROCESSORS 2)
gracetree_add_test(classifier_rivals_test SOURCES rivals_test.cpp LIBRARIES gracetree_classifier
  LABELS no-tsan PROCESSORS 4)
