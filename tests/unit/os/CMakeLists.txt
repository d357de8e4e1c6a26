pagelend_test(os_test pagelend_os)
