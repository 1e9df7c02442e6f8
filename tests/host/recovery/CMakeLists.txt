gracetree_add_test(host_door_test SOURCES door_test.cpp LIBRARIES scenario_support PROCESSORS 2)
# ThreadSanitizer cannot follow a fork() with threads running.
gracetree_add_test(host_recovery_test SOURCES death_test.cpp reports_test.cpp LIBRARIES scenario_support
                   PROCESSORS 2 LABELS no-tsan)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/alone.cmake)
gracetree_add_test(host_crash_test SOURCES crash_test.cpp LIBRARIES host_rig PROCESSORS 2 LABELS no-tsan)
gracetree_add_test(host_night_test SOURCES night_test.cpp LIBRARIES gracetree LABELS release-only)
