# Runs at install time. Gives a private name to each symbol of another project's that an installed archive defines.
#
# Asio and the like are compiled from headers into weak symbols, of which a linker keeps one of each name. So a
# program's other release of such a library would take the place of the code that these archives were built with.

cmake_path(ABSOLUTE_PATH libdir BASE_DIRECTORY ${CMAKE_INSTALL_PREFIX})
set(foreign "4asio|asio_|5boost|8nlohmann|6spdlog|3fmt|4toml")

foreach(part cluster protocol classifier)
  set(archive $ENV{DESTDIR}${libdir}/libgracetree_${part}.a)
  execute_process(COMMAND ${nm} --defined-only --portability ${archive} OUTPUT_VARIABLE table
                  COMMAND_ERROR_IS_FATAL ANY)
  # Weak and unique symbols, and the names of their groups.
  string(REGEX MATCHALL "[^\n ]+ [WVun] " symbols "${table}")
  list(FILTER symbols INCLUDE REGEX ${foreign})
  list(FILTER symbols EXCLUDE REGEX "\\.gracetree ")
  list(TRANSFORM symbols REPLACE "([^ ]+) . " "\\1 \\1.gracetree\n")
  list(REMOVE_DUPLICATES symbols)
  if(symbols)
    file(WRITE ${archive}.names ${symbols})
    execute_process(COMMAND ${objcopy} --redefine-syms=${archive}.names ${archive} COMMAND_ERROR_IS_FATAL ANY)
    file(REMOVE ${archive}.names)
  endif()
endforeach()
