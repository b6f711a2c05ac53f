#pragma once

#include <cstdio>
#include <memory>
#include <string>
#include <utility>

#include "tools/ingest/handle.h"

struct z_stream_s;

namespace tidecp::ingest {

// The bytes of a file or a pipe, gunzipped if they are gzip. A file may still be growing. Calls
// throw kIo, or kCorrupt for damaged gzip. One thread at a time.
class Input {
 public:
  explicit Input(SharedHandle handle);
  explicit Input(const std::string& path) : Input(std::make_shared<const Handle>(path)) {}
  Input(const Input&) = delete;
  ~Input();

  // A file seems to end at `mark`, and gives no bytes unless it holds that mark.
  void reach(Mark mark);

  // Text that follows the end of the file, once that is for good.
  void end_with(std::string_view suffix) { suffix_ = suffix; }

  // Reads a gzip file to its end, since its checksum comes after the rows that it would condemn.
  void test_gzip();

  // Appends some bytes to `out`. Returns false if there are none for now. With `wait`, a pipe is
  // given a moment to bring some.
  bool read(Bytes& out, bool wait);

  // A pipe can go back until forget(), as long as what it gives fits in a temporary file.
  void rewind();
  void forget() { keeping_ = false; }

  // A pipe ends with what has been read of it, although its writer may go on.
  void end_here() { has_met_end_ = true; }

  bool is_pipe() const { return is_pipe_; }
  bool is_closed() const { return closed_; }   // A pipe whose writer has gone.
  uint64_t offset() const { return offset_; }  // Before gunzipping.
  bool is_gzip() const { return packing_ == Packing::kGzip; }

  // Whether to end here would be to end early: inside gzip data, or in a truncated file.
  bool is_cut_off() const { return in_member_ || was_rewritten(); }

  // Whether more may follow the end.
  Writer writer() const;

  // The size of a file that has been read from. For gzip it is what the last member says it holds.
  uint64_t text_bytes() const;

  // Whether what was read is no longer in the file, as after a rotation by copy and truncate. Such
  // a file gives no more bytes until it is rewound.
  bool was_rewritten() const;

 private:
  bool read_own(Bytes& out, bool wait);
  bool fill(Bytes& into, bool wait);
  size_t read_pipe(char* into, size_t size, bool wait);
  void inflate_into(Bytes& out);

  using File = std::unique_ptr<FILE, int (*)(FILE*)>;

  const SharedHandle handle_;
  Mark limit_{UINT64_MAX};
  std::string suffix_;
  bool is_suffix_read_ = false;
  bool has_begun_ = false;
  std::unique_ptr<Input> tester_;
  bool is_pipe_ = false;
  bool closed_ = false;
  bool has_met_end_ = false;  // What a named pipe gives after that is another writer's.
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
