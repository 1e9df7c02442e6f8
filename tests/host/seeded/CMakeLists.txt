add_executable(seeded-readers main.cpp scene.cpp door.cpp crowd.cpp)
gracetree_configure(seeded-readers)
target_include_directories(seeded-readers PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(seeded-readers PRIVATE gracetree)

# Samples. The long forms are in harness/audit/suites. ThreadSanitizer holds signals back, and sees only one process.
add_test(NAME SeededReaders.ADoorOpensAndClosesUnderReadersAndSignals COMMAND seeded-readers door 1 12)
add_test(NAME SeededReaders.ACrowdSharesCoresAndSomeDropOut COMMAND seeded-readers crowd 2 2)
set_tests_properties(SeededReaders.ADoorOpensAndClosesUnderReadersAndSignals SeededReaders.ACrowdSharesCoresAndSomeDropOut
                     PROPERTIES LABELS no-tsan PROCESSORS 2 TIMEOUT 600)
