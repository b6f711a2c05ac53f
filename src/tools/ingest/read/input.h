#pragma once

#include <optional>

#include "tools/ingest/read/handle.h"
#include "tools/ingest/read/spool.h"
#include "tools/ingest/read/unpacker.h"

namespace tidecp::ingest {

// The text of a file or a spool, from its start, and unpacked if it is packed. Either may still be
// growing. Calls throw kIo, or kCorrupt for damaged packing. One thread at a time.
class Input {
 public:
  explicit Input(SharedHandle handle) : handle_(std::move(handle)) {}
  explicit Input(std::shared_ptr<Spool> spool) : spool_(std::move(spool)) {}

  // A file seems to end at `mark`, and gives no bytes unless it holds that mark.
  void reach(Mark mark) { limit_ = std::move(mark); }

  // Text that follows the end of the file, once that is for good.
  void end_with(std::string_view suffix) { suffix_ = suffix; }

  // Reads packed data to its end, since its checksum comes after the rows that it would condemn.
  void test_packing();

  // Appends some text to `out`. Returns false if there is none for now. With `wait`, a pipe is
  // given a moment to bring some.
  bool read(Bytes& out, bool wait);

  bool is_pipe() const { return spool_ != nullptr; }
  uint64_t offset() const { return offset_; }  // Before unpacking.

  // "gzip" or "zstd" once it has been read from, and otherwise empty.
  std::string_view packing() const { return unpacker_ ? unpacker_->name() : ""; }

  // Whether to end here would be to end early: inside packed data, or in a truncated file.
  bool is_cut_off() const;

  // Whether more may follow what has been read.
  Writer writer() const;

  // The size of the text of a file that has been read from. For gzip it is what the last member
  // says it holds. zstd need not say, and gives UINT32_MAX.
  uint64_t text_bytes() const;

  // Whether what was read is no longer in the file, as after a rotation by copy and truncate. Such
  // a file gives no more bytes.
  bool was_rewritten() const;

 private:
  bool read_own(Bytes& out, bool wait);
  bool fill(Bytes& into, bool wait);

  SharedHandle handle_;
  std::shared_ptr<Spool> spool_;
  Mark limit_{UINT64_MAX};
  Mark hole_;  // Of the zeros at its start, which a download may yet fill.
  std::string suffix_;
  bool is_suffix_read_ = false;
  uint64_t offset_ = 0;
  uint64_t text_read_ = 0;
  Bytes raw_;   // Read, and not yet handed on.
  Bytes tail_;  // The last bytes read.
  bool is_plain_ = false;
  std::unique_ptr<Unpacker> unpacker_;
  std::unique_ptr<Input> tester_;
};

}  // namespace tidecp::ingest
