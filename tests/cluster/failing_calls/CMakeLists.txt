# Without --sample it tries every fault. The sanitizers' own calls cannot be made to fail.
# The ports lie below those that other tests' clusters draw.
add_test(NAME FailingCalls.StartingLoadingCheckpointingAndRestoring
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.py $<TARGET_FILE:gracetree_cli> --sample 10 --port 9200)
set_tests_properties(FailingCalls.StartingLoadingCheckpointingAndRestoring
                     PROPERTIES LABELS release-only PROCESSORS 2 TIMEOUT 600)
