#pragma once

#include <deque>
#include <span>

#include "tools/parsers/fingerprint.h"
#include "tools/parsers/format.h"

namespace tidecp::parsers {

// Gives the lines of one block after another, while the threads of a pool parse the blocks that
// come next. Borrows the blocks.
class ParsedLines {
 public:
  // What a clone of the format has made of a line.
  struct Parsed {
    Parsed(std::string_view text, Format& format);

    std::string_view line;
    uint64_t state;  // That of the clone.
    Row row;
    Fingerprint fingerprint;
    bool is_usable;  // Otherwise the format itself must read it, as it may change later lines.
  };

  ParsedLines() = default;
  ParsedLines(const ParsedLines&) = delete;
  ~ParsedLines();

  // `coming` are all the blocks that are known to follow the one in hand.
  void parse_ahead(std::span<const std::string_view> coming, char ending, const Format& format);

  // What the last block has given is then gone.
  void begin(std::string_view block, char ending);

  // The next line, without its ending or a byte order mark, or nothing at the end.
  std::optional<std::string_view> next();

  // For the last line. Null if the caller must parse it.
  Parsed* parsed(const Format& format) const {
    return parsed_ != nullptr && parsed_->is_usable && parsed_->state == format.state() ? parsed_
                                                                                        : nullptr;
  }

  // The line that comes so much later, if it is parsed.
  const Parsed* later(size_t lines) const { return lines < rows_.size() ? &rows_[lines] : nullptr; }

  bool may_have_zeros() const { return may_have_zeros_; }

 private:
  struct Job;

  // What one job leaves to another.
  struct Tools {
    std::unique_ptr<Format> format;
    std::vector<Parsed> rows;
  };

  std::deque<std::shared_ptr<Job>> jobs_;
  Tools in_hand_;
  std::vector<Tools> spare_;

  std::span<Parsed> rows_;  // Those that are yet to be given, and then the text behind them.
  std::string_view rest_;
  Parsed* parsed_ = nullptr;
  char ending_ = 0;
  bool may_have_zeros_ = false;
};

}  // namespace tidecp::parsers
