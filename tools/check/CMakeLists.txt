pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

# What a load daemon links.
seqlink_add_library(recorder SOURCES stamp.cc PUBLIC seqlink::common PRIVATE PkgConfig::isal)
