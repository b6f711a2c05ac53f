#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <source_location>
#include <stdexcept>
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
  kTooLarge,     // It can only succeed in smaller parts. Peers know it from protocol 6.
};

// The one type of operating error. Programmer errors crash through check() instead.
class Error : public std::runtime_error {
 public:
  template <class... Args>
  Error(Code code, fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}

  Code code() const { return code_; }

 private:
  Code code_;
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
