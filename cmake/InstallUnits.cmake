# Run while installing. systemd searches only its own few folders for a program, so the units name its whole path,
# and the prefix is not known before now.

get_filename_component(prefix "${CMAKE_INSTALL_PREFIX}/" ABSOLUTE)
get_filename_component(program "${bindir}/gracetree" ABSOLUTE BASE_DIR "${prefix}")
string(REPLACE "%" "%%" program "${program}")
file(GLOB templates "${CMAKE_CURRENT_LIST_DIR}/../packaging/*.service.in")
foreach(template IN LISTS templates)
  get_filename_component(name "${template}" NAME_WLE)
  set(unit "${prefix}/lib/systemd/system/${name}")
  message(STATUS "Installing: $ENV{DESTDIR}${unit}")
  configure_file("${template}" "$ENV{DESTDIR}${unit}" NO_SOURCE_PERMISSIONS)
  list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${unit}")
endforeach()
