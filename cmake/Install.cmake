# Install rules, the CMake package, the pkg-config file and the Debian package.

include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/gracetree)

install(TARGETS gracetree gracetree_shared EXPORT gracetree-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(TARGETS gracetree_urcu gracetree_dpdk EXPORT gracetree-targets)
install(EXPORT gracetree-targets NAMESPACE gracetree:: DESTINATION ${package_dir})
install(DIRECTORY include/gracetree TYPE INCLUDE PATTERN "cluster*" EXCLUDE PATTERN "classifier*" EXCLUDE)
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

# install_pkg_config(NAME ARCHIVES libraries... NEEDS other-names... PACKAGES third-party...)
# Writes NAME.pc for the static libraries, and NAME-shared.pc for the shared one that has the first one's name.
function(install_pkg_config name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "ARCHIVES;NEEDS;PACKAGES")
  foreach(form "" -shared)
    list(TRANSFORM arg_NEEDS APPEND "${form}" OUTPUT_VARIABLE requires)
    if(form)
      list(GET arg_ARCHIVES 0 library)
      set(libs "-Wl,-rpath,\${libdir} -l${library}")
    else()
      list(APPEND requires ${arg_PACKAGES})
      list(TRANSFORM arg_ARCHIVES REPLACE ".+" "-l:lib\\0.a" OUTPUT_VARIABLE libs)
      list(APPEND libs -lstdc++ -lm)
    endif()
    list(JOIN requires " " requires)
    list(JOIN libs " " libs)
    configure_file(packaging/gracetree.pc.in ${name}${form}.pc @ONLY)
    install(FILES ${PROJECT_BINARY_DIR}/${name}${form}.pc DESTINATION ${pkgconfig_dir})
  endforeach()
endfunction()

install_pkg_config(gracetree ARCHIVES gracetree PACKAGES hwloc)
foreach(layer urcu dpdk)
  configure_file(packaging/gracetree-${layer}.pc.in gracetree-${layer}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/gracetree-${layer}.pc DESTINATION ${pkgconfig_dir})
endforeach()

if(GRACETREE_HOST_ONLY)
  return()
endif()

gracetree_add_shared(gracetree_cluster_shared OF gracetree_cluster gracetree_protocol NAME gracetree_cluster)
gracetree_add_shared(gracetree_classifier_shared OF gracetree_classifier NAME gracetree_classifier)
# The static libraries come last, and give only their dependencies.
target_link_libraries(gracetree_cluster_shared PUBLIC gracetree_shared PRIVATE gracetree_cluster)
target_link_libraries(gracetree_classifier_shared PUBLIC gracetree_cluster_shared gracetree_shared
                      PRIVATE gracetree_classifier)

foreach(part cluster protocol classifier)
  set_target_properties(gracetree_${part} PROPERTIES EXPORT_NAME ${part})
endforeach()
install(TARGETS gracetree_cluster gracetree_protocol gracetree_cluster_shared EXPORT gracetree-cluster-targets)
install(TARGETS gracetree_classifier gracetree_classifier_shared EXPORT gracetree-classifier-targets)
foreach(part cluster classifier)
  install(EXPORT gracetree-${part}-targets NAMESPACE gracetree:: DESTINATION ${package_dir})
endforeach()
install(DIRECTORY include/gracetree TYPE INCLUDE)
install(CODE "set(libdir \"${CMAKE_INSTALL_LIBDIR}\")
              set(nm \"${CMAKE_NM}\")
              set(objcopy \"${CMAKE_OBJCOPY}\")
              include(\"${CMAKE_CURRENT_LIST_DIR}/HideSymbols.cmake\")")
install_pkg_config(gracetree-cluster ARCHIVES gracetree_cluster gracetree_protocol NEEDS gracetree
                   PACKAGES libnghttp2 libssl libcrypto sqlite3 spdlog tomlplusplus libxxhash)
install_pkg_config(gracetree-classifier ARCHIVES gracetree_classifier NEEDS gracetree-cluster PACKAGES fmt libpcap)
install(CODE "set(bindir \"${CMAKE_INSTALL_BINDIR}\")
              include(\"${CMAKE_CURRENT_LIST_DIR}/InstallUnits.cmake\")")

install(TARGETS gracetree_cli gracetree-remote gracetree-run gracetree-check)
install(FILES packaging/alerts.yml packaging/dashboard.json src/remote/gracetree.proto DESTINATION ${CMAKE_INSTALL_DATADIR}/gracetree)
install(DIRECTORY harness/workloads python DESTINATION ${CMAKE_INSTALL_DATADIR}/gracetree PATTERN __pycache__ EXCLUDE)
install(DIRECTORY docs examples TYPE DOC PATTERN CMakeLists.txt EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "gracetree maintainers")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION devel)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, libhwloc-dev, pkg-config")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, libboost-dev, libnghttp2-dev, libpcap-dev, libspdlog-dev, libsqlite3-dev, \
libssl-dev, libtomlplusplus-dev, libxxhash-dev, nlohmann-json3-dev")
include(CPack)
