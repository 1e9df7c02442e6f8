# Install rules, the CMake package, the pkg-config file and the Debian package.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/gracetree)

install(TARGETS gracetree EXPORT gracetree-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT gracetree-targets NAMESPACE gracetree:: DESTINATION ${package_dir})
install(DIRECTORY include/gracetree TYPE INCLUDE PATTERN "cluster*" EXCLUDE)
install(FILES LICENSE README.md CHANGELOG.md TYPE DOC)

write_basic_package_version_file(gracetree-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES packaging/gracetree-config.cmake ${PROJECT_BINARY_DIR}/gracetree-config-version.cmake
        DESTINATION ${package_dir})

# The pkg-config file finds the prefix from its own place, so an installed tree can be moved.
set(pkgconfig_dir ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
file(RELATIVE_PATH pkgconfig_to_prefix /${pkgconfig_dir} /)
if(GRACETREE_CHECKED)
  set(pkgconfig_flags -DGRACETREE_CHECKED)
endif()
configure_file(packaging/gracetree.pc.in gracetree.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/gracetree.pc DESTINATION ${pkgconfig_dir})

if(GRACETREE_HOST_ONLY)
  return()
endif()

set_target_properties(gracetree_cluster PROPERTIES EXPORT_NAME cluster)
set_target_properties(gracetree_protocol PROPERTIES EXPORT_NAME protocol)
install(TARGETS gracetree_cluster gracetree_protocol EXPORT gracetree-cluster-targets)
install(EXPORT gracetree-cluster-targets NAMESPACE gracetree:: DESTINATION ${package_dir})
install(DIRECTORY include/gracetree TYPE INCLUDE FILES_MATCHING PATTERN "cluster*")
install(FILES src/cluster/gracetree-agent@.service DESTINATION lib/systemd/system)

install(TARGETS gracetree_cli gracetree-run gracetree-check)
install(FILES packaging/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/gracetree)
install(DIRECTORY harness/workloads DESTINATION ${CMAKE_INSTALL_DATADIR}/gracetree)
install(DIRECTORY docs examples TYPE DOC PATTERN CMakeLists.txt EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "gracetree maintainers")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION devel)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, libhwloc-dev, pkg-config")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, libboost-dev, libnghttp2-dev, libspdlog-dev, libsqlite3-dev, \
libssl-dev, libtomlplusplus-dev, libxxhash-dev, nlohmann-json3-dev")
include(CPack)
