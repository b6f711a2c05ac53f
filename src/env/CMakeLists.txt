tidecp_folder(env USES base)
target_compile_options(env INTERFACE -Wthread-safety) # See env.h.
