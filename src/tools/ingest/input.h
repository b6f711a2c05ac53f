#pragma once

#include <sys/stat.h>

#include <cstdio>
#include <memory>
#include <string>
#include <utility>

#include "base/types.h"

struct z_stream_s;

namespace tidecp::ingest {

// The bytes of a file or a pipe, gunzipped if they are gzip. A file may still be growing. Calls
// throw kIo, or kCorrupt for damaged gzip. One thread at a time.
class Input {
 public:
  // "-" is standard input. A file seems to end at `limit`, if it is longer.
  explicit Input(const std::string& path, uint64_t limit = UINT64_MAX);
  Input(const Input&) = delete;
  ~Input();

  // Appends some bytes to `out`. Returns false if there are none for now. With `wait`, a pipe is
  // given a moment to bring some.
  bool read(Bytes& out, bool wait);

  // A pipe can go back until forget(), because what it gives is kept in a temporary file.
  void rewind();
  void forget() { keeping_ = false; }

  bool is_pipe() const { return is_pipe_; }
  bool is_closed() const { return closed_; }       // A pipe whose writer has gone.
  bool inside_gzip() const { return in_member_; }  // To end here would be to end early.
  uint64_t offset() const { return offset_; }      // Before gunzipping.
  bool is_gzip() const { return packing_ == Packing::kGzip; }
  struct stat status() const;

  // The size of a file that has been read from. For gzip it is what the last member says it holds.
  uint64_t text_bytes() const;

  // Whether what was read is no longer in the file, as after a rotation by copy and truncate. Such
  // a file gives no more bytes until it is rewound.
  bool was_rewritten() const { return !is_pipe_ && !holds_what_was_read(fd_); }

  // Whether the file ends inside a line, which some program may yet finish.
  bool ends_in_unfinished_line() const;
  bool has_grown() const { return !is_pipe_ && std::cmp_greater(status().st_size, offset_); }

  // Goes on in the file at `path`, if that is a copy of what was read, and says whether it is.
  bool move_to(const std::string& path);

  // Another handle on the same file, whatever its name is by now, at its start.
  std::unique_ptr<Input> reopen() const;

  // Frees the buffer of a file that is left alone for now.
  void rest() { raw_.shrink_to_fit(); }

 private:
  Input(int fd, uint64_t limit);
  bool holds_what_was_read(int fd) const;
  bool fill(Bytes& into, bool wait);
  size_t read_pipe(char* into, size_t size, bool wait);
  void inflate_into(Bytes& out);

  using File = std::unique_ptr<FILE, int (*)(FILE*)>;

  int fd_;
  const uint64_t limit_;
  bool is_pipe_ = false;
  bool closed_ = false;
  bool keeping_ = true;
  File kept_{nullptr, fclose};
  uint64_t piped_ = 0;
  uint64_t offset_ = 0;
  Bytes raw_;   // Read, and not yet handed on.
  Bytes tail_;  // The last bytes read.
  enum class Packing : uint8_t { kUnknown, kPlain, kGzip } packing_ = Packing::kUnknown;
  std::unique_ptr<z_stream_s> gzip_;
  bool in_member_ = false;
};

}  // namespace tidecp::ingest
