//! Prints how many predictions each quantizer changes: `calibrated-quantizer BENCHMARK ONNX...`.

use std::path::PathBuf;

use zkpot_files::FileFormat;
use zkpot_model::Benchmark;
use zkpot_train::{ImportOptions, SourceModel, import_model_file, view_features};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut paths = std::env::args_os().skip(1).map(PathBuf::from);
    let benchmark = Benchmark::read_file(&paths.next().ok_or("expected a benchmark path")?)?;
    let features = view_features(&benchmark);
    let centre = ndarray::Array2::zeros((1, features.ncols()));
    println!("model | product | no correction | bias at centre | bias on rows | and compensation");
    for path in paths {
        let model = import_model_file(&path, benchmark.get_schema(), &ImportOptions::default())?;
        let SourceModel::Network(model) = model else { return Err("expected a network".into()) };
        let model = model.to_schema_units(benchmark.get_schema())?;
        let logits = model.compute_logits(features.mapv(f64::from));
        let counts = [
            zkpot_train::quantize_model(&model),
            calibrated_quantizer::quantize_model(&model, centre.slice(ndarray::s![..0, ..]), false),
            calibrated_quantizer::quantize_model(&model, centre.view(), false),
            calibrated_quantizer::quantize_model(&model, features, false),
            calibrated_quantizer::quantize_model(&model, features, true),
        ]
        .map(|integer_model| {
            let rows = benchmark.iter_rows().zip(&logits);
            rows.filter(|&(row, &logit)| integer_model.predict_label(row) != (logit >= 0.0))
                .count()
                .to_string()
        });
        println!("{} | {}", path.file_stem().unwrap_or_default().display(), counts.join(" | "));
    }
    Ok(())
}
