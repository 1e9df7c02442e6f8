gracetree_add_test(day_judge_test SOURCES judge_test.cpp ${PROJECT_SOURCE_DIR}/bench/day/judge.cpp)
target_include_directories(day_judge_test PRIVATE ${PROJECT_SOURCE_DIR})
