# Its thousands of threads keep every core busy, and take much of the machine's process ids.
set_tests_properties(Deaths.ADomainWhoseEveryPlaceIsDeadOpensAndRunsItsFrees PROPERTIES RUN_SERIAL ON)
