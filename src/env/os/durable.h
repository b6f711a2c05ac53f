#pragma once

// Folders and small files that a power loss does not undo. These calls throw kFull or kIo.

#include <sys/types.h>

#include <filesystem>
#include <string_view>

namespace tidecp::os {

// Makes `path` and its parents where they are missing, and returns it as an absolute path.
std::filesystem::path make_folder(const std::filesystem::path& path);

// Makes the names in a folder durable, as after a rename.
void sync_names_in(const std::filesystem::path& folder);

// `name` is that of the file, for an error.
void write_all(int descriptor, std::string_view bytes, std::string_view name);

// Fails if the file exists.
void write_new_file(const std::filesystem::path& path, std::string_view text, mode_t mode = 0644);

}  // namespace tidecp::os
