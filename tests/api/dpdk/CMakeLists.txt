pkg_check_modules(DPDK_FOR_TESTS IMPORTED_TARGET libdpdk)
if(DPDK_FOR_TESTS_FOUND)
  gracetree_add_test(dpdk_test SOURCES dpdk_test.cpp LIBRARIES gracetree::dpdk PkgConfig::DPDK_FOR_TESTS
                     LABELS release-only PROCESSORS 2)
endif()
