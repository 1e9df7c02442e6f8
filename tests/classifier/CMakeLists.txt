gracetree_add_test(classifier_test
  SOURCES command_test.cpp generator_test.cpp
          table_test.cpp
  LIBRARIES gracetree_classifier gracetree_cluster PkgConfig::PCAP)
add_dependencies(classifier_test gracetree_cli)

gracetree_add_test(classifier_race_test SOURCES race_test.cpp LIBRARIES gracetree_classifier PROCESSORS 4)
