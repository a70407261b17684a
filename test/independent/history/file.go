package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// Recorder writes records to a file, one JSON value per line. It is safe for concurrent use.
type Recorder[Record any] struct {
	mutex sync.Mutex
	file  *os.File
	// err is the first write error. Nothing is written after it.
	err error
}

// RecordToFile creates the file at path, which must not exist, and calls produce with its recorder.
func RecordToFile[Record any](path string, produce func(*Recorder[Record]) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	recorder := &Recorder[Record]{file: file}
	err = produce(recorder)
	return errors.Join(err, recorder.err, file.Close())
}

// Add writes record. RecordToFile reports a failure.
func (r *Recorder[Record]) Add(record *Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = json.NewEncoder(r.file).Encode(record)
	}
}

// ReadFiles returns the records of all files at paths.
func ReadFiles[Record any](paths ...string) ([]*Record, error) {
	var records []*Record
	for _, path := range paths {
		fileRecords, err := readFile[Record](path)
		if err != nil {
			return nil, err
		}
		records = append(records, fileRecords...)
	}
	return records, nil
}

func readFile[Record any](path string) ([]*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	var records []*Record
	for {
		record := new(Record)
		err := decoder.Decode(record)
		if errors.Is(err, io.EOF) {
			return records, nil
		}
		if err != nil {
			return nil, fmt.Errorf("decode record %d of %s: %w", len(records)+1, path, err)
		}
		records = append(records, record)
	}
}
