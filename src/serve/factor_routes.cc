#include <thread>

#include "base/error.h"
#include "base/parallel.h"
#include "serve/documents.h"
#include "serve/limits.h"
#include "serve/npy.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

constexpr size_t kChunkBytes = size_t{256} << 10;

enum class Format : uint8_t { kCsv, kNpy, kLabels };

Format format_of(const Call& call) {
  const std::string name = call.text("format").value_or("csv");
  if (name == "csv") return Format::kCsv;
  if (name == "npy") return Format::kNpy;
  if (name == "labels") return Format::kLabels;
  throw Error(Code::kInvalid, "format must be csv, npy or labels, not '{:.40}'", name);
}

struct FactorText {
  flows::Schema schema;
  int mode;
  Format format;

  std::string_view content_type() const {
    if (format == Format::kNpy) return "application/octet-stream";
    return format == Format::kCsv ? "text/csv" : "text/plain";
  }

  Bytes header(const VersionInfo& info, size_t rows) const {
    if (format == Format::kLabels) return {};
    if (format == Format::kNpy) return npy_header("<f4", {{rows, info.components.size()}});
    Bytes line(schema.mode_name(mode));
    for (const Component& component : info.components) line += fmt::format(",{}", component.id);
    return line + '\n';
  }

  void append_row(Bytes& out, Key key, std::span<const float> values) const {
    if (format == Format::kNpy) {
      out.append(reinterpret_cast<const char*>(values.data()), values.size_bytes());
      return;
    }
    schema.append_label(out, mode, key);
    if (format == Format::kCsv) {
      for (const float value : values) {
        out += ',';
        // Most values are zero.
        std::bit_cast<uint32_t>(value) == 0 ? out.push_back('0') : append_float(out, value);
      }
    }
    out += '\n';
  }
};

// A refresh has a deadline and an export has none. So while one runs on this node, an export rests
// for most of the time. A lower priority would not do: the thread takes the node's lock, and the
// rows' holders work for it at their own priority.
class Pace {
 public:
  // Call it after each piece of work, and resume() before the next.
  void rest() const {
    const Duration worked = std::chrono::steady_clock::now() - since_;
    if (background_cpu_seconds() > background_seconds_) {
      std::this_thread::sleep_for(std::min<Duration>(kRestPerWork * worked, 1s));
    }
  }
  void resume() { *this = {}; }

 private:
  static constexpr int kRestPerWork = 4;

  Time since_ = std::chrono::steady_clock::now();
  double background_seconds_ = background_cpu_seconds();
};

void stream_factor(Call& call, const View& view, const FactorText& text) {
  Exchange& exchange = call.exchange();
  Bytes chunk;
  Pace pace;
  const auto begin = [&](size_t rows) {
    call.stamp(view);
    exchange.begin_stream(text.content_type());
    chunk = text.header(view.info(), rows);
  };
  view.factor(text.mode, begin, [&](Key key, std::span<const float> values) {
    text.append_row(chunk, key, values);
    if (chunk.size() < kChunkBytes) return;
    pace.rest();
    exchange.write(chunk);
    chunk.clear();
    pace.resume();
  });
  exchange.write(chunk);
  exchange.end_stream();
}

void get_factor(Service& service, Budget& exports, Call& call) {
  const flows::Schema schema = service.settings().schema;
  const FactorText text{schema, mode_of(call, schema), format_of(call)};
  Budget::Lease turn(exports);
  // Times are few, and the console plots them, so they do not queue behind hosts.
  if (!schema.is_flows() || text.mode != flows::kHour) turn.grow_to(1);
  stream_factor(call, *service.view(call.query()), text);
}

void get_row(Service& service, Call& call) {
  const flows::Schema schema = service.settings().schema;
  const int mode = mode_of(call, schema);
  const Key key = schema.parse_label(mode, *call.text("label"));
  const auto view = service.view(call.query());
  const std::optional<std::vector<float>> row = view->row(mode, key);
  if (!row) {
    call.stamp(*view);
    throw Error(Code::kNotFound, "version {} has not seen {} {}", view->info().version,
                schema.mode_name(mode), schema.format_label(mode, key));
  }
  json::array values;
  for (const float value : *row) values.push_back(float_json(value));
  call.reply(*view, json::object{{"version", view->info().version},
                                 {"label", label_json(schema, mode, key)},
                                 {"values", std::move(values)}});
}

}  // namespace

Routes factor_routes(Service& service) {
  auto exports = std::make_shared<Budget>("exports", kMaxExports, kPatience);
  return {
      {"GET", "/v1/versions/{version}/factors/{mode}", Audience::kReader,
       [&service, exports](Call& call) { get_factor(service, *exports, call); }},
      {"GET", "/v1/versions/{version}/rows/{mode}/{label}", Audience::kReader,
       std::bind_front(get_row, std::ref(service))},
  };
}

}  // namespace tidecp::serve
