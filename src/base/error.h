#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>

namespace tidecp {

enum class Code : uint8_t {
  kInvalid,      // Bad input. Retrying does not help.
  kNotFound,     // Never existed.
  kGone,         // Existed, and has expired or was lost.
  kConflict,     // Contradicts what is stored.
  kBusy,         // Backpressure. The attempt had no effect.
  kUnavailable,  // No answer could be had. The outcome is unknown.
  kCorrupt,      // Bytes that fail their checksum or do not decode.
  kFull,         // No room on the disk.
  kIo,           // Any other failure of the disk.
  kTooLarge,     // It can only succeed in smaller parts.
};

// An error that programs must tell from others of its Code. The name is the `code` of an HTTP
// reply, so it never changes. Define each kind as a constant, beside what throws it.
struct ErrorKind {
  Code code;
  std::string_view name;

  bool operator==(const ErrorKind&) const = default;
};

// The one type of operating error. Programmer errors crash through check() instead.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  Error(Code code, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}

  template <class... Args>
  Error(ErrorKind kind, fmt::format_string<Args...> format, Args&&... args)
      : Error(kind.code, format, std::forward<Args>(args)...) {
    name_ = kind.name;
  }

  Code code() const { return code_; }

  // Its name is empty if it was made from a Code. It is valid as long as this error.
  ErrorKind kind() const { return {code_, name_}; }

 private:
  Code code_;
  std::string name_;
};

[[noreturn]] void crash(std::string_view broken,
                        std::source_location where = std::source_location::current());

// Crashes if an invariant of this process is broken. Never use it on input from outside.
inline void check(bool holds, std::string_view invariant,
                  std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]] {
    crash(invariant, where);
  }
}

}  // namespace tidecp
