#include <thread>

#include "base/error.h"
#include "base/parallel.h"
#include "flows/number.h"
#include "flows/unsure.h"
#include "serve/documents.h"
#include "serve/limits.h"
#include "serve/npy.h"
#include "serve/routes.h"

namespace tidecp::serve {
namespace {

enum class Format : uint8_t { kCsv, kNpy, kLabels };

Format format_of(const Call& call) {
  const std::string name = call.text("format").value_or("csv");
  if (name == "csv") return Format::kCsv;
  if (name == "npy") return Format::kNpy;
  if (name == "labels") return Format::kLabels;
  throw Error(Code::kInvalid, "format must be csv, npy or labels, not '{:.40}'", name);
}

struct FactorText {
  flows::Notation notation;
  int mode;
  Format format;

  std::string_view content_type() const {
    if (format == Format::kNpy) return "application/octet-stream";
    return format == Format::kCsv ? "text/csv" : "text/plain";
  }

  Bytes header(const VersionInfo& info, size_t rows) const {
    if (format == Format::kLabels) return {};
    if (format == Format::kNpy) return npy_header("<f4", {{rows, info.components.size()}});
    Bytes line(notation.schema().mode_name(mode));
    for (const Component& component : info.components) line += fmt::format(",{}", component.id);
    return line + '\n';
  }

  void append_row(Bytes& out, Key key, std::span<const float> values) const {
    if (format == Format::kNpy) {
      out.append(reinterpret_cast<const char*>(values.data()), values.size_bytes());
      return;
    }
    notation.append(out, mode, key);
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
  // Call it after the work, which began when this was made.
  void rest() const {
    const Duration worked = std::chrono::steady_clock::now() - since_;
    if (background_cpu_seconds() > background_seconds_) {
      std::this_thread::sleep_for(std::min<Duration>(kRestPerWork * worked, 1s));
    }
  }

 private:
  static constexpr int kRestPerWork = 4;

  Time since_ = std::chrono::steady_clock::now();
  double background_seconds_ = background_cpu_seconds();
};

// Each page of rows is one piece of the reply, so an export holds nothing else while its client
// reads.
void get_factor(const Services& services, Call& call) {
  const flows::Schema schema = services.cluster.settings().schema;
  const int mode = mode_of(call, schema);
  const Format format = format_of(call);
  const auto view = services.versions.view(call.query())->without_findings();
  const FactorText text{view->notation(), mode, format};
  const std::shared_ptr<FactorPages> pages = view->open_factor(text.mode);
  const auto append_page = [text, view, pages](Bytes& out) {
    return pages->visit_next(
        [&](Key key, std::span<const float> values) { text.append_row(out, key, values); });
  };
  const auto append_paced = [append_page, last_bytes = size_t{0}](Bytes& out) mutable {
    const Pace pace;
    out.reserve(last_bytes + last_bytes / 8);
    const bool has_more = append_page(out);
    last_bytes = out.size();
    pace.rest();
    return has_more;
  };
  Bytes first = text.header(view->info(), pages->rows());
  const bool has_more = append_page(first);
  call.stamp(*view);
  call.exchange().stream(text.content_type(), first,
                         has_more ? Exchange::Source(append_paced) : nullptr);
}

// The model has rows for unsure ports too.
Key model_label(const flows::Notation& notation, int mode, std::string_view text) {
  const auto number = flows::parse_number<uint32_t>(text).value_or(0);
  const bool is_unsure = notation.schema().is_flows() && mode == flows::kPort &&
                         flows::unsure_port({0, number}).low == number;
  return is_unsure ? Key{0, number} : notation.parse(mode, text);
}

void get_row(const Services& services, Call& call) {
  const flows::Schema schema = services.cluster.settings().schema;
  const int mode = mode_of(call, schema);
  const std::string label = *call.text("label");
  const auto view = services.versions.view(call.query());
  const Key key = model_label(view->notation(), mode, label);
  const std::optional<std::vector<float>> row = view->row(mode, key);
  if (!row) {
    call.stamp(*view);
    throw Error(Code::kNotFound, "version {} has not seen {} {}", view->info().version,
                schema.mode_name(mode), label);
  }
  json::array values;
  for (const float value : *row) values.push_back(float_json(value));
  call.reply(*view, json::object{{"version", view->info().version},
                                 {"label", label_json(view->notation(), mode, key)},
                                 {"values", std::move(values)}});
}

}  // namespace

Routes factor_routes(const Services& services) {
  return {
      // Times are few, and the console plots them, so they do not queue behind hosts.
      {"GET", "/v1/versions/{version}/factors/{mode=hour}", of_a_read({{"format"}}),
       Audience::kReader, std::bind_front(get_factor, services)},
      {"GET", "/v1/versions/{version}/factors/{mode}", of_a_read({{"format"}}), Audience::kReader,
       std::bind_front(get_factor, services), Work::kExport},
      {"GET", "/v1/versions/{version}/rows/{mode}/{label}", of_a_read(), Audience::kReader,
       std::bind_front(get_row, services)},
  };
}

}  // namespace tidecp::serve
