target_sources(gracetree PRIVATE c_api.cpp c_blocks.cpp c_inlined_calls.cpp c_map.cpp default_domain.cpp environment.cpp map.cpp
                                 one_copy.cpp rcu.cpp domain_chain.cpp)
# A project that enables only C links with the C compiler, which leaves out the C++ runtime.
target_link_libraries(gracetree INTERFACE $<$<LINK_LANGUAGE:C>:stdc++> $<$<LINK_LANGUAGE:C>:m>)

# Only the shared library has liburcu's calls, so that a process has one set of helpers and of threads' states.
add_library(gracetree_urcu_calls OBJECT urcu/callbacks.cpp urcu/calls.cpp urcu/deferred.cpp urcu/helpers.cpp urcu/readers.cpp)
gracetree_configure(gracetree_urcu_calls)
target_link_libraries(gracetree_urcu_calls PUBLIC gracetree)
target_compile_options(gracetree_urcu_calls PRIVATE -fno-semantic-interposition)

gracetree_add_shared(gracetree_shared OF gracetree gracetree_urcu_calls NAME gracetree)
target_include_directories(gracetree_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(gracetree_shared PUBLIC cxx_std_20)
target_compile_definitions(gracetree_shared PUBLIC $<$<BOOL:${GRACETREE_CHECKED}>:GRACETREE_CHECKED>)
target_link_libraries(gracetree_shared PUBLIC Threads::Threads PRIVATE PkgConfig::HWLOC)
add_library(gracetree::shared ALIAS gracetree_shared)

# liburcu's headers.
include(GNUInstallDirs)
add_library(gracetree_urcu INTERFACE)
set_target_properties(gracetree_urcu PROPERTIES EXPORT_NAME urcu)
target_include_directories(gracetree_urcu INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include/gracetree/urcu>
                                                    $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/gracetree/urcu>)
target_link_libraries(gracetree_urcu INTERFACE gracetree_shared)
add_library(gracetree::urcu ALIAS gracetree_urcu)

# Stand-ins for liburcu's pkg-config files. They have a folder of their own, so only a build that names it gets them.
set(stand_in_dir ${CMAKE_INSTALL_LIBDIR}/gracetree/urcu/pkgconfig)
file(RELATIVE_PATH stand_in_to_prefix /${stand_in_dir} /)
configure_file(${PROJECT_SOURCE_DIR}/packaging/liburcu.pc.in liburcu.pc @ONLY)
foreach(flavour "" -memb -mb -signal -bp -qsbr)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/liburcu.pc DESTINATION ${stand_in_dir} RENAME liburcu${flavour}.pc)
endforeach()

# DPDK's rte_rcu_qsbr. It is a library of its own, since its symbols take the place of librte_rcu's.
add_library(gracetree_dpdk_calls OBJECT dpdk/calls.cpp dpdk/defer_queue.cpp dpdk/handles.cpp dpdk/lender.cpp dpdk/variable.cpp)
gracetree_configure(gracetree_dpdk_calls)
target_link_libraries(gracetree_dpdk_calls PUBLIC gracetree_shared)
target_compile_options(gracetree_dpdk_calls PRIVATE -fno-semantic-interposition)
gracetree_add_shared(gracetree_dpdk OF gracetree_dpdk_calls NAME gracetree_dpdk)
target_include_directories(gracetree_dpdk INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include/gracetree/dpdk>
                                                    $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}/gracetree/dpdk>)
target_link_libraries(gracetree_dpdk PUBLIC gracetree_shared)
add_library(gracetree::dpdk ALIAS gracetree_dpdk)
