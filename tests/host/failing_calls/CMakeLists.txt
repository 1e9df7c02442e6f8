add_executable(host_failing_calls_probe probe.cpp)
gracetree_configure(host_failing_calls_probe)
target_link_libraries(host_failing_calls_probe PRIVATE gracetree)

# Without --sample it tries every fault. The sanitizers' own calls cannot be made to fail.
add_test(NAME FailingCalls.OpeningAndUsingADomain
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.py $<TARGET_FILE:host_failing_calls_probe> --sample 120)
set_tests_properties(FailingCalls.OpeningAndUsingADomain PROPERTIES LABELS release-only PROCESSORS 2 TIMEOUT 600)
